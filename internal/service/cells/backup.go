package cells

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"iter"
)

// The backup of several cells is a zip file.
const (
	// BackupName is the name of a cell's part in it.
	BackupName = "cell-%d.backup"
	// ListName is that of the List of the cells that it holds. One that did not answer leaves a scrap, and is not listed.
	ListName = "cells.json"
)

// ListIn returns the cells that a backup holds.
func ListIn(backup *zip.Reader) (list List, err error) {
	entry, err := backup.Open(ListName)
	if err != nil {
		return nil, err
	}
	defer entry.Close()
	err = json.NewDecoder(entry).Decode(&list)
	return list, err
}

// PartsOf yields the number and the part of each cell that a backup holds, or may hold if its list is damaged.
func PartsOf(backup *zip.Reader) iter.Seq2[uint8, *zip.File] {
	return func(yield func(uint8, *zip.File) bool) {
		list, err := ListIn(backup)
		for _, file := range backup.File {
			var number uint8
			matched, _ := fmt.Sscanf(file.Name, BackupName, &number)
			_, listed := list.Find(number)
			if matched > 0 && (listed || err != nil) && !yield(number, file) {
				return
			}
		}
	}
}
