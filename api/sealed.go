package api

// SealedPrefix begins all bytes that have been through a payload codec. Its first byte is in no text or JSON.
const SealedPrefix = "\xffKeelson"
