// Package birth tells a file from a copy of it.
package birth
