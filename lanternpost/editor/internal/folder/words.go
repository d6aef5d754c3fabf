package folder

import (
	"bytes"
	"errors"
	"strings"

	"go.etcd.io/bbolt"
)

// wordsKey is there once all texts are flattened by the present rules of package search. Change it when those change.
var wordsKey = []byte("words 5")

// pagesPerMigration bounds the memory of one transaction.
const pagesPerMigration = 1000

// migrateWords flattens every page's texts again. Its phrases have all their words, in order, so no desk is needed. A crash only has it begin again.
func (x *Index) migrateWords() error {
	done, err := x.getOne(noteTable, wordsKey)
	for from := []byte{0}; done == nil && from != nil && err == nil; {
		err = x.update(func(tx *bbolt.Tx) (err error) {
			from, err = x.migratePages(tx, from)
			return err
		})
	}
	return err
}

// migratePages takes some pages from a key on, and returns the next key. After the last it notes that all are done.
func (x *Index) migratePages(tx *bbolt.Tx, from []byte) (next []byte, err error) {
	var records []record
	pages := tx.Bucket([]byte(phraseTable)).Cursor()
	key, value := pages.Seek(from)
	for ; key != nil && len(records) < 2*pagesPerMigration; key, value = pages.Next() {
		phrases, err := x.decrypt(nil, record{phraseTable, key, value})
		if err != nil {
			continue // a search of that page says that the index is damaged
		}
		texts := strings.Split(string(phrases), "\n")
		key := bytes.Clone(key)
		records = append(records, x.encrypt(rootTable, key, flatten(texts, false)), x.encrypt(phraseTable, key, flatten(texts, true)))
	}
	next = bytes.Clone(key)
	if next == nil {
		records = append(records, x.encrypt(noteTable, wordsKey, wordsKey))
	}
	for _, r := range records {
		err = errors.Join(err, put(tx, r))
	}
	return next, err
}
