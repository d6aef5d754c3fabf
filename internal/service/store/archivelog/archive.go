package archivelog

import "context"

// An Archive stores objects by name. Package intake says what each method must do.
type Archive interface {
	Put(ctx context.Context, name string, body []byte) error
	Get(ctx context.Context, name string) ([]byte, error)
	List(ctx context.Context, folder, after string) ([]string, error)
	Delete(ctx context.Context, name string) error
	Local() bool
	String() string
}

// FolderID tells an archive's folder from any copy or image of it. It is zero for one that cannot say.
func FolderID(ctx context.Context, a Archive) (int64, error) {
	if folder, can := a.(interface {
		FolderID(context.Context) (int64, error)
	}); can {
		return folder.FolderID(ctx)
	}
	return 0, nil
}
