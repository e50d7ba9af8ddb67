# Default rules

**Problem.** The rules are judged on captures of other services than the development sample, so fitting them to the
sample would only hide their real accuracy.

**Method.** They were written by a model from its own knowledge, in one pass. Of the sample, only the column names, the
first two rows and the distinct `app_protocol` values had been seen. They were scored once:
83.4% of bytes, and 82.9% as a mean over the 15 labels.

| Label | Score | Where most of the rest went |
|---|---|---|
| file-sharing | 30% | `other`, and one-sided flows |
| gaming | 53% | `web`, `other` |
| conferencing | 63% | `web`, `messaging` |
| remote-access | 71% | `web`, `tunnel` |
| tunnel | 79% | `other`, `web` |
| The other ten | 87% to 100% | |

**Second pass.** A model added about 200 applications, more ports and prefixes, other spellings of wire protocols,
service names that exporters send as the protocol, and host name patterns such as `vpn.` and `vod.`. It had seen the
table above, but no record or flow label of the sample. Scored once, through `splitpath replay`: 85.6% of bytes and 83.8%
as a mean (the first pass gives the same figures through `replay` as through the oracle). Only video-streaming (94% to
99%) and conferencing (63% to 71%) moved. The wrong guess was that more game and peer-to-peer ports would lift the two
weakest labels: they did not change. The gains of the single additions were not measured, since that would be fitting.

**Third pass.** On other captures than the sample, the second pass scored only 71% by both measures, with gaming, software
updates, audio and services without names weakest. Those captures were not available, so this pass was not scored on them.
A model added names, prefixes and ports from its own knowledge, and patterns that carry over to services that it does not know:
a customer's name in a shared CDN's host name, words such as `update`, `radio` and `game`, and large downloads from
networks that mostly serve one thing.

| Step | Bytes | Mean | Without names |
|---|---|---|---|
| Before | 85.6% | 83.8% | 56.5%, 43.9% |
| The additions, with two rows of the sample seen | 87.3% | 86.6% | 57.9%, 50.4% |
| Two rules from reading the largest flows of four weak labels (Snapchat's calls, AnyDesk's direct port) | 90.7% | 88.2% | 58.0%, 50.8% |
| Rejected: TCP between two ports above 11000, without evidence, is peer-to-peer | 90.9% | 84.9% | 58.3%, 47.5% |

The additions lifted gaming from 53% to 84% and audio from 87% to 100%. The rejected rule lifted file-sharing from 30% to 57%,
but took `other` from 87% to 11%: it would show planners a confident label for unknown traffic.

**Order.** Decisive wire protocols come first, because a DNS query for a video site carries that site's name. Then come
subdomains, names, content types, general web names, prefixes, ports and fallbacks. Content types precede the names of
shared CDNs, so that video from such a CDN is still video. A test checks that no name is shadowed by an earlier rule.

**Not verified.** The prefixes were not compared with a routing table, and will go stale.
