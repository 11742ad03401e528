# What an installation may change, and when

Sixteen bugs of 0.6.0 had two causes: an installation changed before the command was accepted, and a build was whatever had its version's name.

## Builds

| Option | Why, or why not |
|---|---|
| Name each directory by its hash | Launchers and commands of 0.6.0 read `program/current` as a version, and must keep working after an update |
| Record the archive's hash beside the files | Misses a file that is damaged or half deleted while the build waits for its step |
| **A manifest with the archive's hash and each file's** | Chosen. It is checked at the first sight of a release and again after the drain |

A switch also needs fresh metadata. Otherwise anyone who can block the server could make a worker start a build that was withdrawn since its last check. The price is that no worker switches during an outage of the release server.

## The installer

| Option | Why, or why not |
|---|---|
| Write, and undo after a refusal | A kill in between leaves another run's key, and a running worker sees the change |
| Refuse a root with another URL | Misses another account, and blocks the repair of a directory that was already overwritten |
| **Ask the unpacked build first** (`volunteer check-install`) | Chosen. Both installers and `volunteer install` share one check, written in Python |

## Caps

| Option | Why, or why not |
|---|---|
| A command line replaces all caps | 0.6.0. A plain restart removes a traffic cap |
| The options that it names win | A container's restart reverts the page's lower value |
| The page always wins | A headless machine could never change a cap again |
| An option wins only if it differs from the previous command's | After the page has removed a cap, the same option cannot set it again |
| **An option wins if it differs from the previous command's, or is stricter** | Chosen, with `none` to remove a cap. The command prints the saved caps that differ from its options |

`join` saves its caps first, and restores them after a refusal. Asking the lab beforehand cannot replace that, because `join` waits for a lab that is down, and may be refused hours later.
