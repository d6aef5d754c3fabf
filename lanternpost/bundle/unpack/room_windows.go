package unpack

import "golang.org/x/sys/windows"

// FreeRoom returns how many bytes this user may still put on a folder's disk.
func FreeRoom(folder string) (int64, error) {
	name, err := windows.UTF16PtrFromString(folder)
	if err != nil {
		return 0, err
	}
	var free uint64
	err = windows.GetDiskFreeSpaceEx(name, &free, nil, nil)
	return int64(free), err
}
