//go:build !unix

package drafts

func inherit(string) error { return nil }
