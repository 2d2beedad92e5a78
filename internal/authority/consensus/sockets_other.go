//go:build !unix

package consensus

func getSocketLimit() int { return maxSocketCount }
