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

## The rules of 0.6.0

### Inputs

An input is a path, `s3://BUCKET/PREFIX` with the store's variables, or `hf://datasets/OWNER/NAME[@REVISION][/PATH]`. Remote files are streamed, in the version that was listed.
`hf://datasets` was tested only against a mock.

Directories are read recursively in name order. Hidden files, backups, job markers, checksum files, prepared datasets and, except with
`--format files`, READMEs and licences are skipped and listed, unless you name them.

Of files with the same documents, the first is read and the others are listed, whatever their links, compression and format. Documents that merely repeat are kept.
These are errors that name the file:

- A Git LFS or git-annex pointer, an unfinished download, or a server's error message.
- A file that starts with all text of another one, or an outdated compressed copy. Files are compared if they share their first 16 documents, or all of a file with 2 to 15.
- Different files in two revisions of a Hub cache.

| `--format` | Default for | One document is |
|---|---|---|
| `lines` | `.txt` | A line |
| `files` | | A file; use it for books and source code |
| `jsonl` | `.jsonl`, `.ndjson`, `.json` | The string in `--text-field` (default `text`) of a line |
| `parquet` | `.parquet` | The same of a row |

A further suffix `.gz`, `.zst`, `.bz2` or `.xz` selects decompression. Text is UTF-8 unless you pass `--encoding`. Byte order
marks, line endings, null texts and blank documents do not change the tokens; nothing else is trimmed or normalized. `\r\n` and `\r` become `\n` in JSON and Parquet strings too.
Malformed input and documents above 16.7M characters are errors that name the file and line.

### Layout and publishing

manifest.json       format version, vocabulary size and BLAKE3 digests; written last
    rules.json          held-out fraction and the tokenizer's digest; not part of the dataset's digest
    tokenizer.json      absent for bytes
    DIGEST.tokens       a shard: up to 16.7M little-endian token ids of 1, 2 or 4 bytes
    heldout/            mode 0700: its own manifest.json and shards

A dataset's location is its directory, or the URL of a copy on a static HTTP server. **Leave `heldout/` out of a public
copy.** `init`, the coordinators and the referees need the complete dataset. Each read is checked, so a shard that is damaged, rewritten or
unavailable delays only its dataset's batches, and raises an alert. A damaged shard is read again after a delay that grows to a minute. After a repair, the delayed batches come first,
while the other datasets keep about half of their share. Once at least eight steps' worth of its batches wait, it gets no new ones until half of them are trained; it then continues where it stopped.
A cache of downloads keeps at most 512 shards, and takes at most 80% of its disk's free space.
If the 64 shards of a shuffle window do not fit in that, they are downloaded repeatedly and training slows down.

A URL may have `user:password@` (basic authentication) and a signed query that is valid for every file. Messages show both as `***`. They are in clear text only in the run file,
and in `run.json` of `admin`, coordinators, supervisor hosts and referees; the log has them encrypted. `admin update` renews those of a further dataset, and `--dataset` those of the first.
A `Retry-After` of up to an hour stops all of a process's requests to that server.

A sample is `sequence_length + 1` consecutive tokens of one shard. The run's `seed` shuffles the shards, and then the samples
within each shuffle window of 64 shards. A batch has the same samples in every epoch.
