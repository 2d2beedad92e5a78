package httpapi

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/network/socketowner"
)

const (
	rootUserID  = 0
	tokenAdvice = "start the node with --api-token-file FILE, and pass that file as --api-token-file, or its token as Authorization: Bearer TOKEN"
)

// readOnlyPatterns are the routes besides GET that neither change the node's state nor use its key.
var readOnlyPatterns = []string{"POST /v1/draws", "POST /v1/verifications", "POST /v1/identity/verifications"}

// proxyHeaders show that the connection belongs to a proxy, whose user says nothing about the client's.
var proxyHeaders = []string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-IP"}

// requireAccess guards the route with pattern. Without a.Token, it admits every read, and only the writes of checkWriter.
func (a Access) requireAccess(pattern string, next http.Handler) http.Handler {
	if a.Token != "" || strings.HasPrefix(pattern, "GET ") || slices.Contains(readOnlyPatterns, pattern) {
		return a.requireToken(next)
	}
	return a.requireToken(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := a.checkWriter(request); err != nil {
			writeError(writer, api.NewError(api.StatusDenied, "only the node's user and root may write without a token, but %v; %s", err, tokenAdvice))
			return
		}
		next.ServeHTTP(writer, request)
	}))
}

// checkWriter returns an error unless request comes from the node's user, from root or from one of a.WriterUserIDs.
func (a Access) checkWriter(request *http.Request) error {
	if a.userToken != "" && hasToken(request, a.userToken) {
		return nil
	}
	for _, name := range proxyHeaders {
		if len(request.Header.Values(name)) > 0 {
			return fmt.Errorf("header %s shows a proxy, which hides the client's user", name)
		}
	}
	address, isKnown := request.Context().Value(http.LocalAddrContextKey).(*socketowner.Address)
	if !isKnown {
		return socketowner.ErrUnknown
	}
	userID, err := address.FindPeerUser()
	if err == nil && userID != rootUserID && userID != os.Geteuid() && !slices.Contains(a.WriterUserIDs, userID) {
		return fmt.Errorf("the connection belongs to uid=%d, which the node's --api-writer does not list", userID)
	}
	return err
}
