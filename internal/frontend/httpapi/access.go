package httpapi

import (
	"crypto/subtle"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/network/limit"
)

// MinTokenLength is the length of the shortest accepted API token.
const MinTokenLength = 16

// Access controls who can use a server.
type Access struct {
	// Token is the bearer token that clients must send. It is optional on a loopback listener.
	Token string
	// AllowedHosts lists the DNS names under which the server is reached, besides localhost.
	AllowedHosts []string
	// WriterUserIDs lists the local users who may write if Token is empty, besides the node's own and root.
	WriterUserIDs []int

	// userToken, if set, authorizes writes while Token is empty. See createUserToken.
	userToken string
}

// Validate returns an error if a is unsafe for a server that listens at address.
func (a Access) Validate(address net.Addr) error {
	if a.Token == "" && !isLoopback(address.String()) {
		return fmt.Errorf("API address=%s is not a loopback address, so it requires a token", address)
	}
	if a.Token != "" && len(a.Token) < MinTokenLength {
		return fmt.Errorf("API token has %d characters, expected at least %d", len(a.Token), MinTokenLength)
	}
	return nil
}

// CheckAllowedHosts returns an error for a value, such as a URL or a wildcard, that no DNS name matches.
func (a Access) CheckAllowedHosts() error {
	for _, name := range a.AllowedHosts {
		if strings.ContainsAny(name, "/*, ") {
			return fmt.Errorf("allowed host=%q, expected one DNS name such as node.example.org", name)
		}
	}
	return nil
}

func isLoopback(hostPort string) bool {
	address, err := netip.ParseAddrPort(hostPort)
	return err == nil && address.Addr().IsLoopback()
}

// checkOrigin refuses foreign Host headers, which DNS rebinding produces, and cross-site writes.
func (a Access) checkOrigin(next http.Handler) http.Handler {
	protection := http.NewCrossOriginProtection()
	protection.AddInsecureBypassPattern(relayPattern) // forwards only reads
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A cached response would outlive leases and withdrawals.
		writer.Header().Set("Cache-Control", "no-store")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		if !a.isAllowedHost(request.Host) {
			writeError(writer, api.NewError(api.StatusDenied, "Host=%.256q is not allowed; see the node's --api-allowed-host", request.Host))
		} else if err := protection.Check(request); err != nil {
			writeError(writer, api.NewError(api.StatusDenied, "%v", err))
		} else {
			next.ServeHTTP(writer, request)
		}
	})
}

// allowAnyOrigin lets a page of any origin call next with method. It is only for routes that change nothing.
func allowAnyOrigin(method string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.Header().Set("Access-Control-Allow-Methods", method+", OPTIONS")
		writer.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type")
		if request.Method == http.MethodOptions {
			writer.Header().Set("Access-Control-Max-Age", "7200")
			writer.WriteHeader(http.StatusNoContent)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func (a Access) isAllowedHost(header string) bool {
	host := getHostname(header)
	// Behind NAT, a server with a token cannot know the IP address under which it is reached.
	if address, err := netip.ParseAddr(host); err == nil && (address.IsLoopback() || a.Token != "") {
		return true
	}
	matchesHost := func(name string) bool {
		return strings.EqualFold(name, host) || strings.EqualFold(getHostname(name), host)
	}
	return matchesHost("localhost") || slices.ContainsFunc(a.AllowedHosts, matchesHost)
}

// getHostname removes the port and a final dot.
func getHostname(hostPort string) string {
	return strings.TrimSuffix((&url.URL{Host: hostPort}).Hostname(), ".")
}

func (a Access) requireToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if a.Token == "" || hasToken(request, a.Token) {
			limit.AuthorizeConnection(request)
			next.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("WWW-Authenticate", "Bearer")
		writeJSON(writer, http.StatusUnauthorized,
			api.NewError(api.StatusDenied, "the API token is missing or wrong; send Authorization: Bearer TOKEN, or use --api-token-file"))
	})
}

func hasToken(request *http.Request, expected string) bool {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	return strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare([]byte(token), []byte(expected)) == 1
}

func requireLoopback(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isLoopback(request.RemoteAddr) {
			next.ServeHTTP(writer, request)
			return
		}
		writeError(writer, api.NewError(api.StatusDenied, "client address=%s is not a loopback address", request.RemoteAddr))
	})
}
