# Signup

## Problem

An account was any string, and an invite needed the admin key. A flagged volunteer could return under another name, and a lab had to build its own form with full rights.

## Options

| Decision | Options | Choice and reason |
|---|---|---|
| Where the page runs | In the coordinator, like `--public-dashboard`; a process with the admin key; a process with a role of its own | The last. In the coordinator, each visitor's request takes time from the event loop that saves, and an HTTP or OAuth bug is next to the authority's key |
| Who enforces the limits | The portal, in SQLite; the leader, from the log | The leader. The portal then needs no backup, and a stolen portal key is bound by the same limits |
| The account's name | The provider's user name; the email address; a hash of issuer and subject | The hash. Names and addresses change and are reused, and a chosen name would let the portal request an invite for `lab`. The hash also survives a restore that loses the signup |
| A lost invite | Replace it; add another | Add another. A revocation disconnects the nodes of the invite, so losing a string would stop running machines. At first every repeated signup added one, so a reloaded page created a secret that nobody knew of; the visitor must now ask for it |
| The waiting list | Admit on return, in order; assign a date at signup; a counter of admitted indices | The counter. With the first, an absent visitor blocks the list. With the second, a higher limit moves nobody. The price: an absent visitor uses one admission |
| `alert_webhook` | A run key; a setting of the lab | It is written in `[run]`, but kept out of the run configuration, which every worker and every evidence file gets. A webhook's path is its password |

The leader handles one signup at a time, and then idles for as long as that took, but at least 0.1 s. A save therefore waits for one append at most, whatever the disk's speed.

## Measurements

One run on loopback: `tiny` with six workers and three coordinators on one core, and the portal with 64 flooding connections on another. Quiet and flooded periods of 15 s alternated.

| Period | Requests a second | Saved steps | Longest gap, s |
|---|---|---|---|
| Quiet | 0 | 5, 8, 7 | 4.0, 2.4, 2.2 |
| Flooded | 970, 1,345, 1,671 | 7, 6, 7 | 3.4, 2.7, 2.1 |

A signup that was submitted as the leader was killed got its invite after 2.6 s, for the same account.

## Wrong guesses

- The first portal answered only 50 of those requests a second. Authlib creates an HTTP client for each login, and that loaded the certificates, in 44 ms. With one shared TLS context it takes 0.7 ms.
- The first queue applied the current `daily_limit` to past days, so raising it from 0 after ten days would have admitted ten days' worth at once. The queue now stores its limit.
- `oidc-provider-mock` looked like the obvious test provider. Its last release for Python 3.11 fails with Authlib 1.10, and it is built on the same library as the client. Django OAuth Toolkit is independent, and checks the secret, the redirect URI and PKCE.
- `create_repo(exist_ok=True)` of the Hub's client succeeds with a wrong token if the repository exists, so `export --push-to-hub` failed only after the export. It now checks write access first.

## The rules of 0.6.0

A visitor logs in, accepts the terms, and gets an invite and the command to install. `[lab] download_url` replaces `PUBLIC_URL/releases` in that command, which needs a published release.

| Case | Result |
|---|---|
| The identity has signed up before | Refused, unless the visitor says that the invite is lost. That gives a further invite for the same account, up to three times a day. Earlier ones stay valid, so `invite revoke --id` a leaked one |
| Its account is suspended after a flag | Refused until the suspension ends |
| You have revoked its latest invite | Refused until you run `invite create` for the account |
| The daily limit is reached | A position on the waiting list, and the date on which to sign up again. No email is sent, and a turn does not expire |

The account's name is `volunteer-` and a hash of the issuer and the subject, so changing `issuer` gives everyone a second account, and needs `--yes`.
The log has each consent with its time, the hash of its terms, and their text. New terms apply to later signups.
`swarmpipe invite signups RUN` prints each account's subject, verified email address, state and consent, which you need to pay it.

Signup was tested in Chromium against Django OAuth Toolkit on loopback, but against no public provider.
