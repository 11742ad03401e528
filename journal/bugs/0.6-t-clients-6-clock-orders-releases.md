# t-clients-6: a signer's clock that was ahead blocked later releases

**Found by** an independent test of the updates.

**How it showed.** A release was signed on an offline machine whose clock was nine hours ahead, and served from a static site. Workers refused every later release, its withdrawal included, until that time.

**Cause.** The version of the metadata was the signer's clock, and TUF refuses a lower version than it has seen.

**Fix.** The key's directory records the last serial, and the next is the greater of the clock and that serial plus one. A rotated key inherits it.

| Option | Why not |
|---|---|
| `admin release` refuses a release that is dated ahead | The first fix. A static site never runs that command. The check remains, and reads the date from the expiry, since the serial of the corrected release is ahead too |
| A counter without the clock | A copy of the key's directory from a backup would repeat serials |

**Cost.** The key's directory must be writable. An older copy of it still signs by its clock alone; `admin release` then names the copy to use.

**Test.** `tests/volunteer/test_release_serials.py`.
