// Package overload tests whole peers beyond their capacity and on slow links, in virtual time.
package overload
