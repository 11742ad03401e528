# The security limits of 0.6.0

## Problem

The manual of 0.6.0 documented nine security limits, K50 to K58. A documented limit is still a bug if a fix exists, so each needed a decision.
[K51](bugs/0.6-K51-portal-key-yields-invites.md), [K53](bugs/0.6-K53-statements-omit-run-id.md) and [K54](bugs/0.6-K54-unreachable-lab-goes-on.md) have their own files. The decisions below follow from reasoning, and no fix of them was attempted.

## Decisions

| Id | Limit | Decision | Why, or what would fix it |
|---|---|---|---|
| K50 | The installer is unsigned | No fix within the program | A new volunteer has no key yet. A key or hash in the command would come from the same web server as the script. Only a second channel helps, such as a platform's code signing, which needs a certificate of the lab |
| K50 | One release key suffices to run code on updating workers | Open | The root metadata supports a threshold of several keys. `admin new-release-key` and `admin release` would need a way for several people to sign, which is a feature |
| K52 | A thief of the authority key can imitate the lab to old invites | No fix for issued invites | Such an invite pins only that key, so the thief's proof equals the operator's ([the earlier analysis](bugs/K50-stolen-authority-key.md)). Expiry does not help, since the thief signs new certificates. New invites could pin an offline root, which moves the limit to that key |
| K55 | A second identity readmits a flagged cheater | No fix within the program | The lab cannot tell a cheater's second identity from a newcomer. The cost of an identity is the provider's, and `daily_limit` bounds the rate. A deposit would only price the attack, and exclude honest volunteers |
| K56 | A remote dashboard's login is plain HTTP, and `/metrics` has none | Open | It needs options for a certificate that browsers accept, and a credential in the scraper's configuration. Refusing a remote address instead would stop documented deployments. The default is loopback, and the metrics name no account |
| K57 | Floods of packets or connection attempts need a firewall | No fix within the program | They use up the link and the kernel's queues before the process sees them, and an open run cannot list its senders. What reaches a process is bounded, now [at the portal](bugs/0.6-clients-7-callback-flood-blocks-logins.md) too |
| K58 | Signups and holders' addresses stay in the log | Open | The log would hold them encrypted, with one key for each account in a store that allows deletion, and backups would have to expire those keys. That needs a new log format and a command. Existing entries cannot change |
| K58 | Volunteers see each other's addresses | No fix in this design | Workers exchange tensors directly. Relaying them would put the whole swarm's traffic on the lab's links |

The open ones have expected failures in `tests/known_bugs/test_security_limits.py`.

## The keys of the roles

`tests/cli/test_role_rights.py` sends every message type with the key of each role to a coordinator, a referee, a relay and a worker. The portal, a relay, a worker and the admin reach only their own handlers.
A supervisor host has the role of a coordinator, so its key can also submit the operator's entries and write to the store. The manual now says so. A role of its own would narrow that.
