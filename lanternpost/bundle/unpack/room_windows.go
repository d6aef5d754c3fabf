package unpack

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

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

// clusterSize returns what a short file takes on a folder's disk.
func clusterSize(folder string) (int64, error) {
	name, err := windows.UTF16PtrFromString(folder + `\`)
	if err != nil {
		return 0, err
	}
	var sectors, sectorSize, free, all uint32
	done, _, err := windows.NewLazySystemDLL("kernel32.dll").NewProc("GetDiskFreeSpaceW").Call(uintptr(unsafe.Pointer(name)),
		uintptr(unsafe.Pointer(&sectors)), uintptr(unsafe.Pointer(&sectorSize)), uintptr(unsafe.Pointer(&free)), uintptr(unsafe.Pointer(&all)))
	if done == 0 {
		return 0, err
	}
	return int64(sectors) * int64(sectorSize), nil
}
