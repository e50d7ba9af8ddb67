# Rule matching

## Problem
The whole pipeline has about 600 ns per flow. A linear scan of thousands of rules cannot fit, and a cache of results by
server name fails on names that never repeat. The aim was about 50 ns per flow with no cache.

## Design
Each rule is indexed by its most selective condition: a suffix trie for names, sorted segments for prefixes, a required
literal for regular expressions. Ports, protocols and content types select five rows of a bit matrix. Their intersection
tests 64 rules without such a condition at once, and any proposed rule by one bit. An index is skipped when a lower rule
has already matched.

## Regular expressions
`measure_generator --rate 20000 --services 5000 --unique-name-share 1 --regex-share SHARE`: 5,019 rules, names of about
40 bytes that never repeat. Nanoseconds per flow *that has a name* (about 40% of flows), on a busy 32-core EPYC VM.
Options 2 and 3 ran alternately, three times each. Option 1 ran once, with `--rate 100`.

| option | no patterns | 20% of name rules | all name rules |
|---|---|---|---|
| 1. one lazy DFA for all patterns | | 91,187 | did not finish in 50 s |
| 2. Aho-Corasick on a required literal, then the rule's own regex | 98, 101, 109 | 440, 742, 861 | 1,001, 1,034, 2,545 |
| 3. as 2, but run only the parts before and after the literal (kept) | 64, 66, 79 | 181, 193, 209 | 269, 456, 542 |

Option 2 is the commit "classify: parse rules and match them through indexes". Option 1 is today's code with
`MIN_LITERAL_BYTES` set to 300.

The wrong guess was that one regex search per flow would cost 30 to 60 ns. The profile of option 2 showed as much time
in the per-rule DFAs, which ran on a fifth of the names, as in the literal scan of all names: each rule has its own
table, so nearly every byte misses the cache. Rules written from one template share the text around the literal, and
option 3 compiles that once. Patterns that share nothing gain only the literal's own bytes.

Option 1 remains the path of patterns with no literal of 3 bytes, which are few in practice. `(?i)` would have sent
every pattern there, so A to Z are removed from classes first; names are in lower case anyway.

## Result
511 rules without patterns take 54 to 76 ns per named flow. With about 850 patterns the aim is missed: 190 ns per named
flow. The literal scan is a chain of dependent loads, one per byte. The next step would be a
4-gram filter with independent loads, or putting patterns that end in a literal domain into the suffix trie.
