//go:build !linux

package lab
