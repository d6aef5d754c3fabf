package peer

// What nodes say to each other is part of the spool's format. So every call names its level, and nodes of two levels,
// in one cell or in two, can ask each other nothing but which level that is.

import (
	"strconv"
	"strings"
)

const (
	// Level is that of the spool which this release serves.
	Level = 7
	// ReportMethod is answered at every level.
	ReportMethod = "wick.report/1"
)

var (
	levelPath     = Path + strconv.Itoa(Level) + "/"
	errOtherLevel = &Error{NoMethod, "that node runs another release, whose spool is of level " + strconv.Itoa(Level) + ": see docs/upgrades.md"}
)

func pathOf(method string) string {
	if method == ReportMethod {
		return Path + method
	}
	return levelPath + method
}

func methodIn(path string) (string, error) {
	if path == pathOf(ReportMethod) {
		return ReportMethod, nil
	}
	if method, ok := strings.CutPrefix(path, levelPath); ok {
		return method, nil
	}
	return "", errOtherLevel
}
