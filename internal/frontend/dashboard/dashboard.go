// Package dashboard embeds a node's web page. The page is static and reads the /v1 API. Its scripts
// are ES modules with JSDoc types, so they need no build step; integration/ checks and tests them.
package dashboard

import (
	"embed"
	"net/http"
)

//go:embed static
var files embed.FS

// contentSecurityPolicy forbids foreign resources, framing and every HTML injection sink, because
// the page shows text that any peer can choose.
const contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'self'; " +
	"frame-ancestors 'none'; require-trusted-types-for 'script'"

// Register adds the page at / and its files under /static/ to mux.
func Register(mux *http.ServeMux) {
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		serveFile(writer, request, "dashboard.html")
	})
	mux.HandleFunc("GET /static/{name}", func(writer http.ResponseWriter, request *http.Request) {
		serveFile(writer, request, request.PathValue("name"))
	})
}

func serveFile(writer http.ResponseWriter, request *http.Request, name string) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	http.ServeFileFS(writer, request, files, "static/"+name)
}
