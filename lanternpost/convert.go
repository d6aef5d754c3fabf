package lanternpost

import (
	"encoding/json"
	"errors"
	"io/fs"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/device"
)

// Convert brings the folder of an earlier release up to date, in one atomic write, and leaves any other as it is. It sends nothing.
// [Open] does that too. Convert is for package source, which kept more beside the folder: settings is the JSON that has
// those entries, and tries are the folders of the reconnections that were given up.
func Convert(dir string, secret Secret, settings []byte, tries []string) error {
	_, err := convert(dir, secret, settings, tries)
	return err
}

// convert returns the folder's records, as they are afterwards.
func convert(dir string, secret Secret, settings []byte, tries []string) (device.Map, error) {
	records, err := wick.ReadRecords(sessionDir(dir), secret.folderKey())
	gone := errors.Is(err, fs.ErrNotExist) && settings != nil // what was kept beside it is still worth having
	if !gone && (err != nil || !device.Old(records)) {
		return records, err
	}
	var left device.Leftovers
	if settings != nil {
		if err := json.Unmarshal(settings, &left); err != nil {
			return nil, err
		}
	}
	var tried []device.Map
	for _, try := range tries {
		records, err := wick.ReadRecords(sessionDir(try), secret.folderKey())
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, wick.ErrWrongKey) && !errors.Is(err, wick.ErrDamaged) {
			return nil, err // another reading might succeed
		}
		tried = append(tried, records)
	}
	converted, err := device.Convert(records, left, tried, placeOf)
	if err != nil {
		return nil, err
	}
	return converted, wick.WriteRecords(sessionDir(dir), secret.folderKey(), converted)
}
