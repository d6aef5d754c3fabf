package metadata

import (
	"fmt"

	"example.org/wick/lanternpost/words"
)

// What a finding can be.
//
//words:translate
const (
	author      = "Author"
	editedBy    = "Edited or commented on by"
	person      = "Person"
	company     = "Organisation"
	contact     = "Contact"
	place       = "Place"
	device      = "Device"
	serial      = "Serial number"
	made        = "Made on"
	title       = "Title"
	comment     = "Comment"
	property    = "Other property"
	folder      = "Saved in the folder"
	linked      = "Linked to the file"
	packed      = "Name in the archive"
	account     = "User name"
	unseenMarks = "Invisible characters"
)

// fields says what is told by each name that XMP, PNG and the office formats
// give to a field. They rarely disagree, so one table serves them all.
var fields = map[string]string{
	"artist": author, "author": author, "creator": author, "initial-creator": author, "contributor": author,
	"ownername": author, "cameraownername": author, "copyright": author, "rights": author, "credit": author, "performer": author, "composer": author,
	"lastmodifiedby": editedBy, "lastauthor": editedBy, "printed-by": editedBy, "captionwriter": editedBy,
	"personinimage": person, "persondisplayname": person, "displayname": person,
	"company": company, "manager": company, "publisher": company, "organization": company,
	"contact": contact, "ciemailwork": contact, "citelwork": contact, "ciadrextadr": contact,
	"city": place, "location": place, "state": place, "country": place, "gpslatitude": place, "gpslongitude": place,
	"model": device, "hostcomputer": device,
	"serialnumber": serial, "bodyserialnumber": serial, "lensserialnumber": serial, "cameraserialnumber": serial,
	"datetimeoriginal": made,
	"title":            title, "subject": title,
	"description": comment, "comment": comment, "usercomment": comment, "keywords": comment,
	"filepath": linked, "hyperlinkbase": linked,
}

func coordinates(latitude, longitude float64) *words.Phrase {
	return words.New("latitude {north}, longitude {east}", fmt.Sprintf("%.5f", latitude), fmt.Sprintf("%.5f", longitude))
}
