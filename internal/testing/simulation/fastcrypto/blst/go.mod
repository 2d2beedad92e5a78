module github.com/supranational/blst

go 1.26.8
