package device

import "slices"

// waitingWith finds the upload of a copy that has yet to be offered.
func (d *Device) waitingWith(c Copy) int {
	return slices.IndexFunc(d.Uploads, func(u Upload) bool { return u.Copy == c && u.Start == 0 })
}

// Reseal puts a copy that is sealed afresh, and has a hash, in the place of another, unless that no longer waits.
func (d *Device) Reseal(old, fresh Copy, hash Hash) (taken bool) {
	i := d.waitingWith(old)
	if i < 0 {
		return false
	}
	e := d.Entry(d.Uploads[i].Position)
	if e.Document == nil { // its record is damaged, so this step is dropped
		return false
	}
	e.Document.Original = e.Document.content()
	e.Document.Sealed = true
	e.Document.Size = fresh.Size
	e.Document.Hash = hash
	d.put(e)
	d.Uploads[i].Copy = fresh
	d.Freed = append(d.Freed, old)
	return true
}

// Withhold leaves to the person a document whose copy could not be sealed afresh.
func (d *Device) Withhold(c Copy) {
	if i := d.waitingWith(c); i >= 0 {
		d.Absent.add(d.Uploads[i].Position)
		d.Kept = append(d.Kept, d.Uploads[i])
		d.Uploads = slices.Delete(d.Uploads, i, i+1)
	}
}
