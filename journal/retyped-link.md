# A link that survives print

A source may copy the link from a newspaper by hand. The address is 56 characters of base32, in which `l` and `i`, `5` and `s`,
or `2` and `z` are easily confused. Its checksum of 24 bits said only "there is a mistake".

The guessing at look-alikes was later [removed](first-screen.md#what-else-went).

## Options

- **A second way to write an address,** in Crockford's alphabet with a check character in each group. It can point at every wrong
  group. But it takes 70 characters for 56, still has `5` and `S`, and gives one newsroom two addresses that do not look alike. Not built.
- **A code that locates errors,** as Bech32's does. It would change the address everywhere, and needs arithmetic that few can check. Not built.
- **Guess, and let the checksum judge.** One slip has about 1,800 explanations, and a wrong one passes once in 16 million.
  The address stays as it is, and the link only adds hyphens. We chose this.

Look-alikes are put right silently. Any other slip is only pointed at. A wrong guess can lead to nobody, since no one holds
the key of an address that differs from another in a few characters.

## What it does

Each row is 1,000 random addresses, at 96b00cb.

| typed with | read correctly | the right part named | refused, with no part named | the wrong part named | another address |
| --- | --- | --- | --- | --- | --- |
| one look-alike | 1,000 | | | | |
| two | 999 | | | 1 | |
| three | 999 | | 1 | | |
| four | 536 | | 464 | | |
| one wrong character | 15 | 985 | | | |
| two | 1 | | 999 | | |

**Two real slips are not located,** which is what the first option would have bought. They have 1.5 million explanations,
so one time in eleven a false one would pass. The longest search took 0.5 s, on a busy machine.

## What went wrong

- The first version allowed three look-alikes, however many characters had one. For `g1g1g1…` that was millions of guesses: it took 10 s,
  and found a valid address. The guesses are now counted.
- With 8,192 guesses at look-alikes made first, one plain slip in 1,000 was "mended" into another address. Those guesses now come
  after the search for a slip. Two slips can still end that way, about once in 2,000 by arithmetic; the source is then told that there is no such newsroom.

## The link's site

The reader returns an address and nothing else, so no caller can fetch the site or take a network from it. The browser test gives the
program a link to a server of its own, and sees no request. The QR code holds the same text: an independent decoder read 300 of 300.
