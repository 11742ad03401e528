# Dataset format and batch order

## Problem

A batch is named `(epoch, batch_index)`, and every coordinator and the referee must read the same tokens for that name,
also after a failover. The corpus may be far larger than memory and may be on a plain HTTP server. Held-out data must
be disjoint from training data and must stay out of the published copy. All figures here are measured once, on one
core of an AMD EPYC (Zen 5) virtual machine; options without figures were rejected by reasoning and not built.

## Order

| Option | Cost | Outcome |
|---|---|---|
| Sequential | none | Rejected: a batch would hold consecutive text of one file |
| A stored permutation | 8 bytes a sample: 4 GB for 1T tokens at 2,048 a sample; numpy does not promise a stable `permutation` | Rejected |
| One Feistel permutation of all samples | no memory, but almost every sample of a large corpus is in a new 32 MiB shard, so the first batches download the corpus | Rejected |
| Feistel permutation of the shards, then of the samples in each window of 64 shards | two integers a shard; 64 downloads serve 1.07G tokens | **Chosen** |

A corpus of up to 1.07G tokens is one window, hence fully shuffled. In a larger one, a window mixes only 64 regions of
the corpus; that is the price of on-demand download. A test pins the order, because changing it would break
"at most once" for a run that is upgraded midway.

`read_batch` takes 43 µs for 2 sequences, against a goal of 20 µs. It opens the shard for each sample instead of
mapping it, so no descriptor or resident page accumulates. At 100 batches a second that is 0.4% of a core, so it stays.

## Held-out splits

The hash of a document selects its split. Taking every hundredth document would put exact duplicates on both sides and
depend on the input order. Cutting token ranges would split documents. The cost of hashing is variance: 300 documents
at the default fraction of 0.01 gave an empty split with the byte tokenizer. That is an error that names the document
count and the option. Moving documents into an empty split was rejected, because one short document is no usable
held-out set either.

The default corpus holds out 3% of files for each split, which gave 947 kB and 580 kB beside 30.0 MB of training data
on CPython 3.11.7; preparation takes 0.57 s. A few large files weigh heavily in splits this small, so a held-out loss
is comparable only between runs on one Python installation. The dataset digest shows whether two runs are.

The public manifest contains the digest of the held-out manifest. One digest thus identifies both copies, and the
referee cannot be given the held-out split of another dataset by mistake.

## Atomicity

Renaming a finished temporary directory would need write access to the parent and fails if the output is a mount
point. Instead the manifest is written last, and an exception removes the shards. SIGKILL leaves files that do not open.

## Inputs

A line of a text file is one document, so blank lines carry no information and cannot change the tokens. Books and
source code need their blank lines, so `--format files` exists. Decoding uses `surrogateescape` and then checks each
line, because a strict decoder fails on its read-ahead buffer and cannot name the line. Nothing detects encodings.

JSON is parsed by the standard library rather than msgspec, which rejects the `NaN` that Python writes into metadata
fields. Tokenizer files can enable truncation or padding, which would silently drop text, so both are turned off.

62 automatically altered copies of a text and a JSON Lines file were prepared. Line endings, blank lines, file names
and locales gave the same digest. Malformed JSON, null text, a missing key and a NUL gave an error with the line.
NFD, no-break spaces and leading or trailing spaces change the tokens; that is deliberate, since they are content.

| Input | Tokenizer | MB of text a second | Peak memory, MB |
|---|---|---|---|
| 1,052 MB JSON Lines, 4 kB documents | bytes | 73 | 158 |
| 333 MB Parquet, the same documents | bytes | 102 | 195 |
| 33 MB JSON Lines | gpt2 | 1.1 | 221 |
| 32 MB text, 732,000 lines | gpt2 | 0.8 | 227 |

The tokenizer is 70 times slower than everything else together, so reading was not optimized further. Its scaling over
many cores was not measured.
