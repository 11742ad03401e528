# Each document once, and in one split

## Copies

0.5.0 identified a file by its path, so a Hub cache with two revisions gave 800 documents for 400.

| Identity | Finds | Verdict |
|---|---|---|
| Inode | Links | Misses copies, and some file systems reuse numbers |
| Hash of the bytes | Copies too | Misses a compressed or converted copy |
| **Hash of the documents** | All of these | Chosen. Only files with the same first 16 documents are read completely |
| A set of all documents | Any overlap | Needs memory for each document, and would delete repetitions that a corpus intends |

A partial or outdated copy is refused, since either file may be the intended one. My first rule compared whole documents, and missed a file that was truncated
within a line. Pointers are refused rather than skipped, because the corpus would be incomplete.

Measured alternately on 3 cores of a loaded machine, in seconds. The digests are equal.

| Input, as bytes | 0.5.0 | Now |
|---|---|---|
| 10 JSON Lines files, 313 MB | 3.0, 3.2, 3.5 | 3.2, 4.0, 4.3 |
| 30,000 files of up to 3 kB | 3.5, 3.1, 2.8 | 5.8, 5.4, 5.4 |

`\r\n` in a text field now becomes `\n`, as in a text file, so that a converted copy has the same documents and splits. The price: such a corpus gets another digest than before.

## The held-out rule

0.5.0 compared samples of every pair of datasets, which missed small overlaps and needed all of them readable. A document's split follows from its hash and the
fraction, so equal fractions make a leak impossible. The price: a large and a small corpus can no longer have different fractions.

A field in the manifest would change every digest, and a run could not replace a lost dataset. The fraction is therefore in `rules.json`, which names the digest that it describes.
For older datasets, the highest hash of `report` and the lowest of `scoring` bound the fraction. That needs readable shards that show where documents end.

## Credentials in URLs

Every coordinator and referee needs a further dataset's URL, and only the log reaches all of them, but backups and `status` show the log. Files such as `.netrc` would need a change
on each machine and cannot hold a signed query. The log therefore has the masked URL, and the whole one encrypted with a key from the run's secret. A lab with another secret takes it from its run file.

`Retry-After` is kept for each server, not each dataset. In a real run, requests within a 20 s period fell from 33 to 1 (measured).
