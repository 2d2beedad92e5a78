package testnet

import (
	"fmt"
	"os"
	"path/filepath"
)

// BackUpAuthorities copies the directory of every authority. All must be stopped. The returned function
// restores the copies, and requires the same.
func (n *Network) BackUpAuthorities() (restore func()) {
	n.t.Helper()
	backupDirectory := n.t.TempDir()
	copyDirectories := func(from, to string) {
		for index := range n.secrets {
			name := fmt.Sprint("authority-", index)
			// CometBFT does not wait for its flush timer, which can still change a file.
			WaitForSuccess(n.t, func() error {
				if err := os.RemoveAll(filepath.Join(to, name)); err != nil {
					return err
				}
				return os.CopyFS(filepath.Join(to, name), os.DirFS(filepath.Join(from, name)))
			})
		}
	}
	copyDirectories(n.directory, backupDirectory)
	return func() { copyDirectories(backupDirectory, n.directory) }
}
