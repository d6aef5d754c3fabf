# A word gets the stem of every language in its script

## The problem

`invoice` did not find "invoices", nor `Pena` "Peña". The index holds a Bloom filter of each conversation's words ([desk](desk.md)), so it cannot be asked for a prefix. And nothing says what language a tip is in.

## Options

- **Guess the language.** A search of one word and a message of five are too short, and tips mix languages. Not built.
- **Put prefixes in the filter.** That needs no stemmer, but Arabic inflects at the front, and three letters let nearly everything through. Not built.
- **Stem with every language of the script**, and let any shared stem match. The stemmers are Snowball's, from `blevesearch/snowballstem`, which has no dependencies.

Accents must go first, so that `corrupcion` finds "corrupción". But French and Spanish stemmers know some endings only by their accents, as in "facturées". So a word that has accents is stemmed both ways.
The test of pairs found one gap: the Arabic stemmer leaves "and the" on a word, so that is taken off beforehand as well.

It finds too much sometimes: to the Spanish stemmer, `pena` is "pen". That matters here, since what a search finds can be marked as spam unseen. So quotes make the ending count.

## What it costs

Every node stems every message of its cell, on the goroutine that follows the store, and not on a reply's way. `BenchmarkSketch`, at a load of 62 on 32 cores: English prose 4.2 MB/s, random bytes 11, and
the random letters that the lab's editors write 14. So `newsday` flatters it about threefold.

In one run of `newsday` at a tenth of its size, on a busy machine, stemming took 0.8 to 0.95% of each intake node's CPU, and making the filters 1.4 to 1.8% in all.
The p99 of reply wait was 1.80 s. I did not run it at full size, nor beside a run without stems.

A node that starts needs about a minute for each 250 MB of chat before its search is complete. To confirm a hit, only words with the right first letter are stemmed.
