module coflow

go 1.19
