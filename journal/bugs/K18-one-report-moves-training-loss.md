# One replica moved the displayed training loss

**Found by** a run of a real `20b` swarm.

**How it showed.** A cheater moved the displayed loss from 6.9 to 4.1 until its flag.

**Cause.** The loss is the median of the last stage's reports, once over a third of its replicas have one. In a stage of up to five replicas, two reports sufficed, and their median is their mean.

**Fix.** The loss is unknown until at least three replicas have reported, so one false report leaves it between two true ones. It is still a claim, which a majority of the reporters can choose.

**Cost.** No training loss is shown while fewer than three replicas of the last stage get work. The held-out loss is not affected.

**Test.** `test_training_loss_is_unknown_until_true_reports_outnumber_one_false_report` in `tests/coordinator/test_path_check.py`.
