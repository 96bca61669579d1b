# Wide ciphers
<!-- Volumes: TLS, XTS and signatures with VAES on any processor that has it, and without the copies around them -->

In `real-peak` on an AMD EPYC without AVX-512, TLS took 158 of an operation's 946 µs, signatures 33 and encryption at rest 28. Copies in user space took another 57, most of them into and out of TLS records.
