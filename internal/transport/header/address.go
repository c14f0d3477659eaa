package header

import "strings"

// ForwardedFor is the usual one of Addresses.
const ForwardedFor = "X-Forwarded-For"

// Addresses are where a proxy reports its client's address, after any that the client reported.
var Addresses = []string{ForwardedFor, "Forwarded", "X-Real-Ip"}

// ClientAddresses are where some products report their client's address, perhaps in none of Addresses.
var ClientAddresses = strings.Fields(`Cf-Connecting-Ip Cf-Connecting-Ipv6 Cf-Pseudo-Ipv4 Client-Ip Fastly-Client-Ip
	Fly-Client-Ip L5d-Remote-Ip True-Client-Ip X-Azure-Clientip X-Azure-Socketip X-Client-Ip X-Cluster-Client-Ip X-Envoy-External-Address
	X-Original-For X-Original-Forwarded-For X-Vercel-Forwarded-For`)
