apiVersion: v1
kind: Namespace
metadata:
  name: weir
  labels:
    pod-security.kubernetes.io/enforce: privileged
---
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: csi.weir
spec:
  attachRequired: true
  fsGroupPolicy: File
  storageCapacity: true
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: weir
provisioner: csi.weir
allowVolumeExpansion: true
parameters:
  copies: "3"
mountOptions: [discard]
