# Four languages

A source's text was English literals in a dozen files, and errors became sentences by cutting them at colons.

## The format

- **Keys such as `welcome.title`,** as go-i18n has them. The code would no longer say what a source is told, which an auditor needs to see,
  and a changed warning would keep its old translations.
- **gettext's PO, with the English as the key.** Every translator's tool reads it, and changing the English makes the test ask for
  new translations. We chose this. Its reader is 50 lines, which is less to trust than one more module.

Plural forms come from Unicode's rules in `golang.org/x/text`, and not from the catalogue's formula, which would need an
interpreter. A test compares their number. They add 83 kB to the page's download, and the three catalogues of 345 phrases 48 kB.
When the download neared its 5 MB, each language got one line of Go instead, which a test holds to those rules. That took 94 kB off.

## Errors

The packages below `source` speak English to programmers, and `source.Describe` gives each of their errors a phrase. An error that it does not know
becomes "That did not work", with the English behind *Details*. A test reads the lists of errors below, and fails on one that has no phrase.

## The language is a clue

A source who reads Arabic is one of fewer people. So the newsroom's greeting arrives in all of its languages and is chosen here; codenames
are English for everyone, as is the name proposed for a sealed document; the choice is never saved; and a test shows that the package
which makes everything that is sent does not import the catalogues. The cost is that a source must copy seven English words.
The landing page is the exception: it is on the newsroom's own site, which sees the language as it sees everything else about a visitor, and the page says to go on later, from elsewhere.

## What is not translated

The words that the command-line library prints by itself, such as `Usage` and its complaints about flags; the names of the terminal's
commands; and a browser's own file button. **No native speaker has checked any of it,** and every translated screen says so.
