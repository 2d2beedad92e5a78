package httpapi

import (
	"crypto/rand"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"example.com/cohortnet/internal/storage"
)

// A user token identifies the node's user where the kernel does not reveal a connection's owner, as on macOS and Windows.
// The server creates one at each start, in a file that only its user can read, and Client sends it with writes.

// getUserTokenPath returns the file for the server at address.
func getUserTokenPath(address string) (string, error) {
	directory, err := os.UserConfigDir()
	name := strings.NewReplacer(":", "-", "[", "", "]", "").Replace(address) + ".token"
	return filepath.Join(directory, "cohortnet", "api", name), err
}

// createUserToken stores a new user token for the server at address. The caller removes the file at path.
func (a *Access) createUserToken(address net.Addr) (path string, err error) {
	if path, err = getUserTokenPath(address.String()); err != nil {
		return "", err
	}
	if err := (storage.OS{}).MkdirAll(filepath.Dir(path)); err != nil {
		return "", err
	}
	a.userToken = rand.Text()
	return path, storage.WriteFile(storage.OS{}, path, []byte(a.userToken))
}

// addUserToken authorizes request if this user runs the server at its address, and that server has a user token.
// It replaces localhost with that address, because another user can listen on the same port of the other IP version.
func addUserToken(request *http.Request) {
	hosts := []string{request.URL.Hostname()}
	if strings.EqualFold(hosts[0], "localhost") {
		hosts = []string{"127.0.0.1", "::1"}
	}
	for _, host := range hosts {
		address, addressErr := netip.ParseAddrPort(net.JoinHostPort(host, request.URL.Port()))
		path, pathErr := getUserTokenPath(address.String())
		if addressErr != nil || pathErr != nil {
			return
		}
		if token, err := os.ReadFile(path); err == nil {
			request.URL.Host = address.String()
			request.Header.Set("Authorization", "Bearer "+string(token))
			return
		}
	}
}
