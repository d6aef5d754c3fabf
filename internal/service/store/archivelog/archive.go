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
