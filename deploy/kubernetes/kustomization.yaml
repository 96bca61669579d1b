# Replace REGISTRY, SIDECARS and the addresses, and run `kubectl apply -k` on this folder. See docs/guide/kubernetes.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: weir
resources: [driver.yaml, rights.yaml, controller.yaml, node.yaml]
images:
  - {name: weir, newName: REGISTRY/weir, newTag: 0.5.0}
  - {name: csi-provisioner, newName: SIDECARS/csi-provisioner, newTag: v6.4.1}
  - {name: csi-attacher, newName: SIDECARS/csi-attacher, newTag: v4.13.1}
  - {name: csi-resizer, newName: SIDECARS/csi-resizer, newTag: v2.3.1}
  - {name: csi-snapshotter, newName: SIDECARS/csi-snapshotter, newTag: v8.7.1}
  - {name: csi-node-driver-registrar, newName: SIDECARS/csi-node-driver-registrar, newTag: v2.18.1}
configMapGenerator:
  - name: weir-csi
    literals:
      - WEIR_CSI_API=s1:7443,s2:7443
      # - WEIR_CSI_GATEWAYS=g1,g2,g3
      # - WEIR_CSI_NETWORKS=10.1.0.0/16,10.2.0.0/16
