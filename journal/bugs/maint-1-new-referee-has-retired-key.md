# maint-1: `admin add-referee` issued a retired key, and no process said so

- **Finder:** the tester of the operator's tools.
- **Symptom:** after `retire-keys`, `add-referee` on a copy of the output of `init` succeeded. The new referee was refused permanently, and logged nothing.
- **Cause:** a directory without the log knows no retirement, so it issues keys of the first epoch. The referee never printed `LogFollower.error`.
- **Fix:** `add-referee`, `add-supervisor`, `replace-coordinator` and `new-key` refuse a directory without the log while a coordinator answers.
  A referee prints why it cannot read the log.
- **Limit:** a copy with an outdated log, or one without a log while no coordinator answers, can still issue a retired key. The referee then prints that its key is retired.
- **Test:** `tests/cli/test_retired_referee_key.py`.
- **Cost:** a directory without the log probes the coordinators, with a timeout of 3 s, and is refused even if no key was retired.
