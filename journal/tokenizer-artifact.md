# One tokenizer, tested on the corpus

## Problem

0.5.0 trusted `AutoTokenizer`. For a byte-level `tokenizer.json` with Llama's class, that deleted every space of 400 of 400 documents, and
the command succeeded. Three places each compared tokenizers in their own way (by ids, by vocabulary, by JSON), and an export kept the source's
class, which rebuilt the tokenizer once more. Five bugs followed from the gaps between them.

## Decision

A source is resolved once into the dataset's `tokenizer.json`. One digest of the sections that determine ids replaces the comparisons. An export
has that file and the generic class; the defaults of the source's class (special tokens, padding side, start token) are written out.

| Question | Options | Choice |
|---|---|---|
| Which documents must decode to their text? | A sample; all | All. A sample misses one bad character in the last file, and decoding is cheap. The sample runs first, so a wrong tokenizer fails before any shard |
| Which must have the ids of `AutoTokenizer`? | A sample; all | A sample: all would tokenize twice |
| What is no change? | Nothing; what the normalizer declares; NFC and one leading space | The last. A declared normalizer would excuse T5's loss of every newline |
| A class that loses text | Use `tokenizer.json` silently; refuse | Refuse, and name the file: the ids would otherwise differ from the documented ones |
| Special tokens in a Unigram model | Lower their scores; rename them; divide their text | A last pre-tokenizer divides their text. By reasoning, a low score still beats unknown characters, and a renamed piece loses its id |
| An incomplete Hub cache | `snapshot_download`; each file | Each file, since only that tells an absent file from an unknown one |

One rare character would make a large corpus impossible to prepare, so `--allow-text-loss` exists. It does not admit a class that loses text.

## Measured

On 147 source files of the standard library, with one core of a loaded machine, once each:

| Tokenizer | Encoding, s | Round trip, s | Changed documents |
|---|---|---|---|
| GPT-2 | 1.26 | 0.25 | 0 |
| SmolLM2 | 1.75 | 0.25 | 0 |
| RoBERTa | 1.48 | 0.41 | 0 |
| T5 | 1.21 | 0.24 | 147 |
| XLM-RoBERTa | 1.50 | 0.26 | 147 |

Each export gave the ids of training and the dataset's digest. The first four give the `tokenizer.json` of 0.5.0; the fifth was not compared.
For 11 MB with GPT-2 on 3 cores, 0.5.0 took 8.9, 9.1 and 11.4 s, and this version 9.6, 13.9 and 10.6 s.

## Wrong guesses

An existing test asserted that a Qwen3 model with a SentencePiece vocabulary gets the ids of `AutoTokenizer`. Those ids had no spaces either.
I also took every `LocalEntryNotFoundError` for an unreachable Hub, but a mirror's plain 404 raises it too, which refused BERT.

## The rules of 0.6.0

`--tokenizer` is a Hugging Face Hub name, a model directory or a `tokenizer.json`. A name or a directory gives the ids that `AutoTokenizer` gives, which also depend on
`tokenizer_config.json`; a file is used as it is. A class in `auto_map` is never run, and tokens that `AutoTokenizer` appends beyond the model's `vocab_size` are left out.
Each document ends with `--end-token`, by default the declared `eos_token`, which must be in the model's own vocabulary. There is no start token. Text that spells a special token is ordinary text. An exported model
includes the tokenizer, with the end token as `eos_token`; pass `split_special_tokens=True` to read prompts as training did. Without a tokenizer, tokens are UTF-8 bytes and documents end with a newline.

Before anything is written, the start of up to 16 files must get the ids of `AutoTokenizer`. Every document must also decode to its text, up to Unicode's canonical equivalence and one leading space.
Otherwise the command stops and shows the change. `--allow-text-loss` accepts and counts such documents, as T5's tokenizer needs, or a rare character without a token.
Always refused are a class that loses text which `tokenizer.json` keeps (pass that file instead), and an incomplete Hub cache while offline.
