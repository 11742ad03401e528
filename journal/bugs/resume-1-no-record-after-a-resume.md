# An awaited step was not prepared within 60 s of a resume (not reproduced)

**Found by** an independent test of pauses, once, on overloaded cores. Its directory was not kept.

**How it showed.** A pause restarted both rounds while two coordinators and the referee were briefly stopped. After the resume, the record of the second next step did not appear in 60 s.

**Attempt.** The simulator ran 40 pauses of up to 33 s at random points of a step, most of them with a briefly frozen coordinator or referee. Two steps followed each resume within 6 s.
That code already had [the later fix of a pause's last step](replay-2-pause-races-a-commit.md).

**Cause.** Unknown. Nothing was changed, and there is no test.
