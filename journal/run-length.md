# The length of a run, and the defaults that follow from it

**Problem.** A lab that followed the manual got three wrong results, each with exit status 0.

- `init` created a `20b` run with `total_steps = 0`, whose learning rate never decayed.
- After setting `total_steps`, as advised, the file's commented defaults were stale. With 100,000 steps, `tiny` showed a rate of 0.019 and got 0.00301, so
  uncommenting the line multiplied the rate by six.
- `init --model 20b` described 3.08B parameters, because the default was 4 stages of 2 blocks.

A length in steps is also the wrong unit: a step has whatever tokens the volunteers supplied, so half the turnout trains on half the tokens.

## The default length

| Option | Result |
|---|---|
| Refuse a file without a length | Safe, but every documented `init` of 0.5.0 would fail |
| Write `total_tokens` into the new file | Whoever adds `total_steps` then has two limits, and the first silently ends the run |
| 20 tokens a parameter | `tiny` in 2 stages has 2.6M tokens, which a rehearsal saves in about 90 s at 30,000 tokens/s (computed) |
| **20 tokens a parameter, and at least 1,000 estimated steps, unless a length key is written** | `tiny` gets 49M tokens and `20b` 400B. `total_tokens = 0` asks for no end |

The default is in `operations/new_run.py`, not in `create_config`, because scenarios and tests set their own lengths, and it needs the model's parameter count.
An update that writes `total_steps` also removes the default, for the reason in the second row.

The rate rule needs a step count, which it estimates from `start_worker_count`. With the default of that key, `20b` gets the rates of the longest run that the rule
covers: 5.52e-05, against 7.26e-05 for the 40,078 steps of 4,000 workers. The manual therefore names both keys.

## The commented defaults

Rewriting the comments at each `init FILE` would edit the user's file, and they would still be stale between an edit and that command. Instead, a key whose default
follows from other keys shows no value, and `init FILE` prints what the run gets. The test is an invariant: for each preset and three lengths, uncommenting every shown value changes nothing.
Its first version failed, since `# total_steps = 0`, once uncommented, removed the default length. The length keys therefore show no value either.

## The size of `20b`

Changing the preset to `block_count = 48` was the first guess. Scenarios and `[emulation]` use `20b` with three stages to mean three stages of that width, and
the end stages trade a block for a large vocabulary, so the preset stays. Only `init` and `plan --model` regroup the blocks that the 24-stage model has.
