module bench

go 1.19

require coflow v0.0.0

replace coflow => ../../../../go
