# Reading a corpus without loss, in parallel and resumably

## Silent losses

Black-box checks with damaged files showed that `bz2.open` and `lzma.open` treat a later stream with an invalid start as
trailing garbage and stop without an error. xz's legal padding between streams has the same effect. Neither has an
option for it, so one small reader drives the libraries' decompressor objects. pyarrow cannot raise Zstandard's window
limit, so `backports.zstd` replaces it. Parquet needed only `page_checksum_verification`.

`encode_special_tokens` keeps the text `</s>` from becoming that token, with two gaps. Pickling a tokenizer drops the
setting, which would have made the result depend on `--jobs`. And a Unigram model lists special tokens among its own
pieces, so it matches them anyway; such ids are replaced by the tokens of their characters.

Metadata files are skipped by a list of known names. Hadoop's rule, every name that starts with `_`, would drop
`__init__.py` from a corpus of source files.

An export needs the dataset's end token. A manifest field would have changed every digest and left old datasets
without it. It is always the last token of the last shard, so the export reads it there.

## Parallelism

| Option | Verdict |
|---|---|
| The tokenizer's own threads (0.2.0) | Reading, parsing, hashing and writing stay serial and do not overlap with tokenizing |
| One process for each file, each with its own shards | One large file does not scale, and shards and digest would change |
| **One reader that cuts 1M-character segments, a pool that parses and tokenizes, one ordered writer** | Chosen: the digest equals 0.2.0's for any number of processes |

Measured alternately on a machine with other load; seconds of three runs:

| Input | Version | 1 core | 3 cores |
|---|---|---|---|
| 33 MB, BPE | 0.2.0 | 27.4, 19.8, 13.8 | 11.4, 9.3, 8.8 |
| | pool | 24.1, 23.0, 28.2 | 11.1, 10.3, 8.6 |
| 982 MB, bytes | 0.2.0 | 9.2, 5.3, 7.5 | 7.6, 8.1, 6.2 |
| | pool | 9.3, 8.5, 9.0 | 7.0, 6.0, 6.1 |

I expected a gain with a tokenizer, and on 3 cores there is none: the library's threads already use them. On one core the
pool is no faster and may be a fifth slower; the noise is as large. What changes is the serial part, which now overlaps
with tokenizing and costs 4.7 CPU seconds a GB. That projects to about 150 cores. More than 3 were not measured.

## Resuming

Shards are content-addressed and each split is one stream, so a position is a file, a segment count and three token
counts, and returning to an earlier position is a truncation. A checkpoint keeps the start of recent files as well as the
latest position. With only the latest, repairing the file that caused an error, which is the usual reason to resume,
would have discarded the whole job. Resuming inside a file decompresses its prefix again, but does not tokenize it.
